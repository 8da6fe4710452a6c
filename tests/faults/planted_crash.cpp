#include <cstdlib>

// Preloaded into a server, these replace OpenSSL's functions, so that SHA2() crashes it.

extern "C" const void* EVP_sha224() {  // NOLINT(readability-identifier-naming)
  std::abort();
}

// Overflows the stack.
extern "C" const void* EVP_sha384() {  // NOLINT(readability-identifier-naming)
  while (true) {
    *static_cast<volatile char*>(__builtin_alloca(1024)) = 0;
  }
}
