#include "api/export/file_seal.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "platform/os/descriptor.h"
#include "platform/os/files.h"
#include "unit/file_size_limit.h"
#include "unit/scratch.h"

namespace quorra::api {
namespace {

TEST(FileSeal, OneThatFitsOnlyInPartGivesTheTrueReason) {
  const ScratchDirectory scratch;
  replace_hint(scratch.path / "maps.nc", "maps");
  const Descriptor file(::open((scratch.path / "maps.nc").c_str(), O_RDWR | O_CLOEXEC));
  const FileSizeLimit limit(8);
  errno = 0;
  EXPECT_THAT([&] { append_seal(file.get()); },
              testing::ThrowsMessage<std::runtime_error>(error_text(EFBIG)));
}

}  // namespace
}  // namespace quorra::api
