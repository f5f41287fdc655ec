#include "platform/http/connection.h"

#include <fmt/core.h>

namespace quorra::inline platform::http {
namespace {

// For a whole request, so that trickling its bytes gains nothing.
constexpr Duration kFirstRequestTimeout = 10s;
constexpr Duration kNextRequestTimeout = 2min;
constexpr Duration kWriteTimeout = 30s;
constexpr Duration kHandlerTimeout = 1h;
constexpr Duration kHandshakeTimeout = 2s;  // with an upstream, which may be a silent stranger
constexpr Duration kLingerTimeout = 2s;

constexpr size_t kReadBytes = 16 << 10;
constexpr size_t kRelayBytes = 256 << 10;
// Between two turns of one connection, every other has one.
constexpr size_t kTurnBytes = 512 << 10;

Time now() { return std::chrono::steady_clock::now(); }

std::string_view phrase(int status) {
  static const std::map<int, std::string_view> kPhrases = {{200, "OK"},
                                                           {400, "Bad Request"},
                                                           {401, "Unauthorized"},
                                                           {403, "Forbidden"},
                                                           {404, "Not Found"},
                                                           {405, "Method Not Allowed"},
                                                           {410, "Gone"},
                                                           {413, "Content Too Large"},
                                                           {421, "Misdirected Request"},
                                                           {503, "Service Unavailable"}};
  return kPhrases.contains(status) ? kPhrases.at(status) : "Error";
}

std::string_view advice(int status) {
  if (status == 401) return "WWW-Authenticate: Bearer\r\n";
  return status == 503 ? "Retry-After: 1\r\n" : "";
}

}  // namespace

Connection::Connection(Owner& owner, uint64_t id, std::unique_ptr<Socket> socket)
    : owner_(owner), id_(id), socket_(std::move(socket)) {}

void Connection::start(bool or_plain) {
  enter(Phase::kReading, kFirstRequestTimeout);
  socket_->accept(or_plain, [this](bool opened) { opened ? await_request() : owner_.drop(id_); });
}

void Connection::enter(Phase phase, Duration timeout) {
  phase_ = phase;
  since_ = last_written_ = now();
  deadline_ = since_ + timeout;
  written_ = 0;
}

void Connection::enforce_deadline() {
  if (now() < deadline_) return;
  upstream_&& phase_ == Phase::kWaiting ? give_up_on_upstream() : owner_.drop(id_);
}

bool Connection::reads_slowly() const {
  if (phase_ != Phase::kWriting || upstream_ || now() - since_ < 250ms) return false;
  const double left = text_bytes() + (holds_payload() ? response_.payload->size() : 0) - written_;
  return now() - last_written_ > 1s || left / (written_ + 1) * (now() - since_) > 5s;
}

void Connection::await_request() {
  enter(Phase::kReading, trusted_ ? kNextRequestTimeout : kFirstRequestTimeout);
  parser_.emplace();
  parse();
}

void Connection::parse() {
  RequestParser::Progress progress;
  try {
    while ((progress = parser_->consume(input_)) == RequestParser::Progress::kHasHead) {
      parser_->request().encrypted = socket_->encrypted();
      owner_.admit(parser_->request());
      trusted_ = true;
      guests_ = parser_->request().from_guest;
    }
  } catch (const Error& error) {
    return respond(error.response());
  }
  if (progress == RequestParser::Progress::kDone) {
    enter(Phase::kWaiting, kHandlerTimeout);
    return owner_.handle(id_, parser_->request());
  }
  socket_->read(kReadBytes, [this](ByteView bytes) {
    if (bytes.empty()) return owner_.drop(id_);
    input_ += text_of(bytes);
    parse();
  });
}

void Connection::respond(Response response) {
  response_ = std::move(response);
  response_.upstream.url.empty() ? send_response() : ask_upstream();
}

void Connection::send_response() {
  enter(Phase::kWriting, kWriteTimeout);
  const ByteView payload = holds_payload() ? response_.payload->view() : ByteView();
  const std::string text = std::exchange(response_.text, {});
  text_ = std::make_shared<std::string>(fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n{}{}\r\n{}",
      response_.status, phrase(response_.status), response_.content_type,
      text.size() + payload.size(), parser_->keep_alive() ? "keep-alive" : "close",
      advice(response_.status), owner_.common_headers() + parser_->request().answer_headers, text));
  write(*socket_, bytes_of(*text_), text_, [this, payload] {
    write(*socket_, payload, response_.payload, [this] { finish_response(); });
  });
}

void Connection::write(Socket& socket, ByteView bytes, std::shared_ptr<const void> keep,
                       Task then) {
  if (bytes.empty()) return then();
  const ByteView turn = bytes.first(std::min(bytes.size(), kTurnBytes));
  socket.write(turn, keep, [this, &socket, bytes, keep, then](size_t size) {
    if (size == 0) return phase_ == Phase::kWaiting ? give_up_on_upstream() : owner_.drop(id_);
    if (phase_ == Phase::kWriting) {
      written_ += size;
      last_written_ = now();
      deadline_ = last_written_ + kWriteTimeout;
    }
    write(socket, bytes.subspan(size), keep, then);
  });
}

void Connection::finish_response() {
  const bool again = parser_->keep_alive() && !upstream_;
  response_ = {};
  text_.reset();
  upstream_.reset();
  if (again) return await_request();
  enter(Phase::kReading, kLingerTimeout);
  socket_->finish();
  linger();
}

// Closing with input unread would reset the connection, and could destroy the response in flight.
void Connection::linger() {
  socket_->read(kReadBytes,
                [this](ByteView bytes) { bytes.empty() ? owner_.drop(id_) : linger(); });
}

// The upstream's answer is passed on byte for byte, so its "Connection: close" holds here too.
void Connection::ask_upstream() {
  enter(Phase::kWaiting, kHandshakeTimeout);
  const Request& request = parser_->request();
  const auto text = std::make_shared<std::string>(fmt::format(
      "{} {}?{}{}{} HTTP/1.1\r\nHost: quorra\r\nAuthorization: Bearer {}\r\nVia: 1.1 quorra\r\n"
      "{}: {}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
      request.method, percent_encoded(request.path), request.query,
      request.query.empty() ? "" : "&", response_.upstream.parameter, response_.upstream.bearer,
      kUrlHeader, response_.upstream.url, request.body.size(), request.body));
  upstream_ = owner_.new_socket();
  upstream_is_opening_ = true;
  upstream_->connect(response_.upstream.url, [this, text](bool opened) {
    if (!opened) return give_up_on_upstream();
    upstream_is_opening_ = false;
    enter(Phase::kWaiting, response_.upstream.timeout);
    write(*upstream_, bytes_of(*text), text, [this] { relay(); });
  });
}

void Connection::relay() {
  upstream_->read(kRelayBytes, [this](ByteView bytes) {
    if (bytes.empty()) return phase_ == Phase::kWaiting ? give_up_on_upstream() : finish_response();
    const auto piece = std::make_shared<std::string>(text_of(bytes));
    if (phase_ == Phase::kWaiting) {
      const size_t line_end = piece->find('\n');
      if (piece->starts_with("HTTP/1.1 421") || line_end == piece->npos)
        return give_up_on_upstream();
      piece->insert(line_end + 1, parser_->request().answer_headers);
      enter(Phase::kWriting, kWriteTimeout);
    }
    write(*socket_, bytes_of(*piece), piece, [this] { relay(); });
  });
}

void Connection::give_up_on_upstream() {
  if (upstream_is_opening_ && response_.upstream.on_unreachable)
    response_.upstream.on_unreachable();
  upstream_.reset();
  send_response();
}

}  // namespace quorra::inline platform::http
