#include "platform/http/request_parser.h"

#include <gtest/gtest.h>

namespace quorra::inline platform::http {
namespace {

TEST(RequestParser, EmptyChunkedBodyMayComeByteByByte) {
  using Progress = RequestParser::Progress;
  RequestParser parser;
  std::string input = "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  ASSERT_EQ(parser.consume(input), Progress::kHasHead);
  for (const char byte : std::string_view("0\r\n\r")) {
    EXPECT_EQ(parser.consume(input += byte), Progress::kNeedsMore);
  }
  EXPECT_EQ(parser.consume(input += '\n'), Progress::kDone);
}

}  // namespace
}  // namespace quorra::inline platform::http
