// Reads that bypass the page cache, and go to the medium several at a time. On a virtual machine,
// waking from a read costs ten times as much as the rest of it (journal/binned-reads.md).
#pragma once

#include <functional>
#include <memory>

#include "platform/base/bytes.h"
#include "platform/os/descriptor.h"

namespace quorra::inline platform {

// As File::read_later(), for a file that is open with O_DIRECT.
std::function<Buffer()> queue_direct_read(std::shared_ptr<const Descriptor> file, uint64_t offset,
                                          size_t bytes);

}  // namespace quorra::inline platform
