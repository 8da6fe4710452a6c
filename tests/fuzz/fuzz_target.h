#pragma once

#include <cstddef>
#include <cstdint>

// libFuzzer's entry point. Each target aborts on an input that violates one of its properties.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);
