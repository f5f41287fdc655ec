#include "etcd/response_reader.h"

#include "base/errors.h"

namespace quorra {
namespace {

constexpr size_t kMaxBodyBytes = 1 << 30;

int on_body(http_parser* parser, const char* data, size_t size) {
  std::string& body = static_cast<HttpResponse*>(parser->data)->body;
  return body.append(data, size).size() > kMaxBodyBytes;
}

int on_end(http_parser* parser) {
  auto& response = *static_cast<HttpResponse*>(parser->data);
  response.status = parser->status_code;
  response.keep_alive = http_should_keep_alive(parser);
  http_parser_pause(parser, 1);
  return 0;
}

}  // namespace

std::optional<HttpResponse> ResponseReader::feed(std::string_view input) {
  static constexpr http_parser_settings kSettings{.on_body = on_body,
                                                  .on_message_complete = on_end};
  if (input.empty()) return std::nullopt;
  parser_.data = &response_;
  const size_t used = http_parser_execute(&parser_, &kSettings, input.data(), input.size());
  const auto state = HTTP_PARSER_ERRNO(&parser_);
  if (state == HPE_OK) return std::nullopt;
  if (state != HPE_PAUSED) throw CorruptData(http_errno_description(state));
  if (used < input.size()) response_.keep_alive = false;
  return std::move(response_);
}

}  // namespace quorra
