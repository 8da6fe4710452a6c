#pragma once

// Annotations for Clang's thread safety analysis, which scripts/lint runs. GCC ignores them.
#ifdef __clang__
#define TDB_THREAD_ANNOTATION(...) __attribute__((__VA_ARGS__))
#else
#define TDB_THREAD_ANNOTATION(...)
#endif

// On a member: every access holds `mutex`.
#define TDB_GUARDED_BY(mutex) TDB_THREAD_ANNOTATION(guarded_by(mutex))
// On a function or a lambda: its caller holds the mutexes.
#define TDB_REQUIRES(...) TDB_THREAD_ANNOTATION(requires_capability(__VA_ARGS__))
// On a function whose locking the analysis cannot follow, such as one that releases its caller's
// std::unique_lock.
#define TDB_NO_LOCK_ANALYSIS TDB_THREAD_ANNOTATION(no_thread_safety_analysis)

// The rest are for the types of mutexes and their guards.
#define TDB_MUTEX_TYPE TDB_THREAD_ANNOTATION(capability("mutex"))
#define TDB_GUARD_TYPE TDB_THREAD_ANNOTATION(scoped_lockable)
#define TDB_ACQUIRE(...) TDB_THREAD_ANNOTATION(acquire_capability(__VA_ARGS__))
#define TDB_RELEASE(...) TDB_THREAD_ANNOTATION(release_capability(__VA_ARGS__))
#define TDB_TRY_ACQUIRE TDB_THREAD_ANNOTATION(try_acquire_capability(true))
