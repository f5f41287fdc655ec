// A keepsake is a little memory that a parent holds for one child after another. It is on no disk,
// so it cannot be rolled back, and it is gone when the parent ends.
#pragma once

#include "platform/base/bytes.h"
#include "platform/os/descriptor.h"

namespace quorra::inline platform {

// All zeros, to be given to each child as its standard input. Nothing if the system has none to
// give.
Descriptor make_keepsake();

// The one that this process was given, which stays mapped until it ends. Empty if there is none.
// Throws UserError if there is one that cannot be mapped, since that would be left out of date.
MutableBytes inherited_keepsake();

}  // namespace quorra::inline platform
