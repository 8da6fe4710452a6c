#include <cstdlib>

// Preloaded into a server, these replace libm's functions, so that ACOS() and ASIN() crash it.

extern "C" double acos(double) noexcept {
  std::abort();
}

// Overflows the stack.
extern "C" double asin(double) noexcept {
  while (true) {
    *static_cast<volatile char*>(__builtin_alloca(1024)) = 0;
  }
}
