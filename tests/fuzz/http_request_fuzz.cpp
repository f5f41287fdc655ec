// Whatever a stranger sends to the HTTP port, in whatever pieces, is a request or gets an error.
#include "harness.h"
#include "platform/http/request_parser.h"

namespace quorra {

void fuzz(ByteView input) try {
  using Progress = http::RequestParser::Progress;
  const size_t piece = 1 + input.size() % 23;
  http::RequestParser parser;
  std::string pending;
  for (size_t at = 0; at < input.size(); at += piece) {
    pending += text_of(input).substr(at, piece);
    Progress progress = parser.consume(pending);
    if (progress == Progress::kHasHead) progress = parser.consume(pending);
    QUORRA_CHECK(progress != Progress::kHasHead);
    if (progress == Progress::kDone) return;
  }
} catch (const http::Error& error) {
  error.response();
}

std::vector<Bytes> fuzz_seeds() {
  return {joined({bytes_of("GET /v1/maps/a%2Eb?steps=0:4&x HTTP/1.1\r\nVia: 1.1 quorra\r\n\r\n")}),
          joined({bytes_of("POST /v1/claims HTTP/1.1\r\nAuthorization: Bearer 12\r\n"
                           "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n")})};
}

}  // namespace quorra
