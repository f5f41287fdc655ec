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

// Sends `start`, and then `piece` again and again. Returns how many bytes it took to be refused.
size_t bytes_until_refused(std::string start, std::string_view piece) {
  RequestParser parser;
  size_t sent = start.size();
  try {
    for (std::string input = std::move(start); sent < 4 << 20; input += piece) {
      while (parser.consume(input) == RequestParser::Progress::kHasHead) {
      }
      sent += piece.size();
    }
  } catch (const Error& error) {
    EXPECT_EQ(error.status, 413);
  }
  return sent;
}

TEST(RequestParser, NeitherHeadersNorTrailersNorChunksExtensionsGoOnForEver) {
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_LT(bytes_until_refused("GET / HTTP/1.1\r\na:\r\na", ":x\r\na"), 33 << 10);
  EXPECT_LT(bytes_until_refused("GET /", "a"), 33 << 10);
  EXPECT_LT(bytes_until_refused(chunked + "0\r\na:\r\na", ":x\r\na"), 33 << 10);
  EXPECT_LT(bytes_until_refused(chunked, "1;" + std::string(99, 'e') + "\r\nx\r\n"), 33 << 10);
}

}  // namespace
}  // namespace quorra::inline platform::http
