#pragma once

#include <memory>

#include "platform/base/errors.h"

namespace quorra::inline platform {

// Takes ownership of a new OpenSSL object, which can be null only if memory has run out.
template <class T>
auto own(T* object, void (*release)(T*)) {
  QUORRA_CHECK(object != nullptr);
  return std::unique_ptr<T, void (*)(T*)>(object, release);
}

}  // namespace quorra::inline platform
