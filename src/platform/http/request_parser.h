#pragma once

#include <memory>
#include <string>

#include "platform/http/message.h"

namespace quorra::inline platform::http {

// Reads one request, as its bytes arrive.
class RequestParser {
 public:
  enum class Progress { kNeedsMore, kHasHead, kDone };

  RequestParser();
  ~RequestParser();

  // Removes what it uses from `input`. Stops once at kHasHead, before any of the body.
  // Throws Error.
  Progress consume(std::string& input);
  // From kHasHead on; with its body at kDone.
  Request& request() { return request_; }
  bool keep_alive() const;

 private:
  struct Beast;
  void take_head();

  std::unique_ptr<Beast> beast_;
  size_t kept_ = 0;  // bytes of input, less those of a body that was thrown away
  Request request_;
};

}  // namespace quorra::inline platform::http
