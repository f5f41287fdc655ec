#pragma once

#include <http_parser.h>

#include <optional>
#include <string>
#include <string_view>

namespace quorra {

struct HttpResponse {
  int status = 0;
  bool keep_alive = false;
  std::string body;
};

// Parses one HTTP/1.1 response as it arrives.
class ResponseReader {
 public:
  ResponseReader() { http_parser_init(&parser_, HTTP_RESPONSE); }
  // The response, once it is whole. Throws CorruptData.
  std::optional<HttpResponse> feed(std::string_view input);

 private:
  http_parser parser_{};
  HttpResponse response_;
};

}  // namespace quorra
