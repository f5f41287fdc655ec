#pragma once

#include <memory>
#include <new>

#include "platform/base/errors.h"

namespace quorra::inline platform {

// For a call to OpenSSL that can fail only if memory has run out.
inline void check_allocated(bool succeeded) {
  if (!succeeded) throw std::bad_alloc();
}

// Takes ownership of a new OpenSSL object.
template <class T>
auto own(T* object, void (*release)(T*)) {
  check_allocated(object != nullptr);
  return std::unique_ptr<T, void (*)(T*)>(object, release);
}

}  // namespace quorra::inline platform
