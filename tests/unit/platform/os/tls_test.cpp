#include "platform/os/tls.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>

namespace quorra::inline platform {
namespace {

struct SilentWire : Stream {
  size_t read(std::span<const iovec>) override { return 0; }
  size_t write(std::span<const iovec>) override { return 0; }
};

// There is then room for an error's message, but not for OpenSSL's buffers.
void use_up_large_blocks() {
  static void* volatile block = std::malloc(4 << 10);
  void* const small = block;
  const rlimit none = {0, 0};
  if (::setrlimit(RLIMIT_AS, &none) != 0) std::abort();
  while (block) block = std::malloc(8 << 10);
  std::free(small);
}

void open_without_memory() {
  SilentWire wire;
  TlsStream stream(wire, Digest{}, CipherKind::kAes128Gcm, true);
  use_up_large_blocks();
  try {
    stream.open();
  } catch (const std::bad_alloc&) {
    std::_Exit(0);
  }
}

// A solver would wait an hour for the network to recover.
TEST(Tls, AHandshakeWithoutMemoryIsNoFaultOfTheNetwork) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer ends a process that runs out of memory";
#endif
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(open_without_memory(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace quorra::inline platform
