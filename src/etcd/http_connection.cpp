#include "etcd/http_connection.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace quorra {
namespace {

std::string address_in(std::string_view url) {
  if (const size_t mark = url.find("://"); mark != url.npos) url.remove_prefix(mark + 3);
  return std::string(url.substr(0, url.find('/')));
}

}  // namespace

HttpConnection::HttpConnection(OsLoop& loop, std::string url, const TlsClientContext& tls)
    : loop_(loop), url_(std::move(url)), address_(address_in(url_)), tls_context_(tls) {}

void HttpConnection::post(const std::string& path, const std::string& headers,
                          const std::string& body, Done done) {
  request_ = fmt::format("POST {} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n{}\r\n{}", path,
                         address_, body.size(), headers, body);
  sent_ = 0;
  reader_ = {};
  done_ = std::move(done);
  if (std::exchange(idle_, false)) return loop_.after({}, task(&HttpConnection::write_request));
  dialing_ = Socket::dial(loop_, address_, [this](auto socket, const std::string& problem) {
    socket_ = std::move(socket);
    socket_ ? task (&HttpConnection::open)() : finish(std::nullopt, problem);
  });
}

bool HttpConnection::reusable() {
  try {
    std::byte unasked[1];
    return idle_ && stream().read_into(unasked) == 0;
  } catch (const NetworkError&) {
    return false;
  }
}

Task HttpConnection::task(Step step) {
  return lifetime_.guard([this, step] {
    try {
      (this->*step)();
    } catch (const NetworkError& error) {
      finish(std::nullopt, error.what());
    }
  });
}

void HttpConnection::finish(std::optional<HttpResponse> response, const std::string& problem) {
  idle_ = response && response->keep_alive;
  request_ = std::string();
  std::exchange(done_, nullptr)(std::move(response), problem);
}

void HttpConnection::open() {
  if (!tls_ && url_.starts_with("https://")) {
    tls_ = std::make_unique<TlsStream>(*socket_, tls_context_, Address::parse(address_).host);
  }
  if (!tls_ || tls_->open()) return write_request();
  if (tls_->flush()) return socket_->when_readable(task(&HttpConnection::open));
  socket_->when_writable(task(&HttpConnection::open));
}

void HttpConnection::write_request() {
  sent_ += stream().write_from(bytes_of(request_).subspan(sent_));
  if (stream().flush() && sent_ == request_.size()) {
    return socket_->when_readable(task(&HttpConnection::read_response));
  }
  socket_->when_writable(task(&HttpConnection::write_request));
}

void HttpConnection::read_response() {
  std::byte room[64 << 10];
  const size_t count = stream().read_into(room);
  std::optional<HttpResponse> response;
  try {
    response = reader_.feed(text_of({room, count}));
  } catch (const CorruptData& error) {
    throw NetworkError(std::string("bad HTTP: ") + error.what());
  }
  if (response) return finish(std::move(response), "");
  if (count == sizeof room) return loop_.after({}, task(&HttpConnection::read_response));
  socket_->when_readable(task(&HttpConnection::read_response));
}

}  // namespace quorra
