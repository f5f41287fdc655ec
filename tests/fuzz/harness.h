// A fuzz target defines these two functions.
#pragma once

#include <filesystem>
#include <vector>

#include "platform/base/codec.h"

namespace quorra {

// May refuse its input by throwing CorruptData. Anything else that it throws is a failure.
void fuzz(ByteView input);
// Good inputs to start from. They are made by the real encoders, so they never go out of date.
std::vector<Bytes> fuzz_seeds();

// An empty folder, in memory. It is the same one each time, and is removed at exit.
std::filesystem::path fresh_folder();
void write_file(const std::filesystem::path& file, ByteView contents);

inline Bytes joined(std::initializer_list<ByteView> pieces) {
  Bytes whole;
  for (ByteView piece : pieces) whole.insert(whole.end(), piece.begin(), piece.end());
  return whole;
}

}  // namespace quorra
