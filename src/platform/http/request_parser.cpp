#include "platform/http/request_parser.h"

#include <fmt/core.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <utility>

#include "platform/http/text.h"

namespace quorra::inline platform::http {
namespace {

namespace beast = boost::beast::http;

constexpr uint32_t kMostHeadBytes = 32 << 10;
constexpr uint64_t kMostBodyBytes = 1 << 20;

std::string_view plain(boost::beast::string_view text) { return {text.data(), text.size()}; }

}  // namespace

struct RequestParser::Beast : beast::request_parser<beast::string_body> {};

RequestParser::RequestParser() : beast_(std::make_unique<Beast>()) {
  beast_->header_limit(kMostHeadBytes);
  beast_->body_limit(kMostBodyBytes);
}

RequestParser::~RequestParser() = default;

RequestParser::Progress RequestParser::consume(std::string& input) {
  while (!beast_->is_done()) {
    if (input.empty()) return Progress::kNeedsMore;
    const bool had_head = beast_->is_header_done();
    boost::beast::error_code error;
    const size_t used = beast_->put(boost::asio::const_buffer(input.data(), input.size()), error);
    input.erase(0, used);
    kept_ += used;
    std::string& body = beast_->get().body();
    if (request_.method == "GET") kept_ -= std::exchange(body, {}).size();
    // Beast's own limit holds only for one call, and not for chunks' sizes or trailers.
    const bool needs_more = error == beast::error::need_more;
    const size_t besides_body = kept_ - body.size() + (needs_more ? input.size() : 0);
    if (besides_body > kMostHeadBytes || error == beast::error::body_limit ||
        error == beast::error::header_limit) {
      throw Error(413,
                  fmt::format("a request may have {} bytes of headers and {} of body. Split it.",
                              kMostHeadBytes, kMostBodyBytes));
    }
    if (needs_more) return Progress::kNeedsMore;
    if (error) throw Error(400, fmt::format("this is not an HTTP request: {}.", error.message()));
    if (!had_head && beast_->is_header_done()) {
      take_head();
      return Progress::kHasHead;
    }
  }
  request_.body = std::move(beast_->get().body());
  return Progress::kDone;
}

void RequestParser::take_head() {
  const auto& head = beast_->get();
  request_.method = plain(head.method_string());
  request_.bearer = cut(plain(head[beast::field::authorization]), ' ').second;
  request_.dialled = plain(head[kUrlHeader]);
  request_.relayed = plain(head[beast::field::via]).ends_with(" quorra");
  request_.may_relay = head[beast::field::max_forwards] != "0";
  parse_target(plain(head.target()), request_);
}

bool RequestParser::keep_alive() const { return beast_->is_done() && beast_->keep_alive(); }

}  // namespace quorra::inline platform::http
