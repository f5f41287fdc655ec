#include "platform/http/socket.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <optional>

#include "platform/os/address.h"

namespace quorra::inline platform::http {

using asio::ip::tcp;

namespace {

// Whether these, a connection's first bytes, could begin a TLS handshake. No HTTP request could.
bool begins_tls(std::string_view start) {
  return start.starts_with('\x16') && (start.size() < 3 || start[2] <= 4);
}

}  // namespace

struct Socket::Streams {
  template <class Operation>
  void on_top(Operation operation) {
    tls ? operation(*tls) : operation(plain);
  }

  tcp::socket plain;
  std::optional<asio::ssl::stream<tcp::socket&>> tls;
  char start[3];
  Buffer inbox;
  bool corked = false;
  bool abandoned = false;
};

Socket::Socket(tcp::socket tcp, asio::ssl::context& tls)
    : tls_(tls), streams_(new Streams{std::move(tcp)}) {}

Socket::~Socket() {
  streams_->abandoned = true;
  boost::system::error_code ignored;
  streams_->plain.close(ignored);
}

void Socket::accept(bool or_plain, Opened opened) {
  set_options();
  if (!or_plain) return handshake(true, std::move(opened));
  streams_->plain.async_receive(
      asio::buffer(streams_->start), tcp::socket::message_peek,
      [this, streams = streams_, opened](boost::system::error_code error, size_t size) {
        if (streams->abandoned) return;
        begins_tls({streams->start, size}) ? handshake(true, opened) : opened(!error);
      });
}

void Socket::connect(const std::string& url, Opened opened) {
  const HostPort address = HostPort::parse(url.substr(url.rfind('/') + 1));
  const auto connected = [this, streams = streams_, opened](boost::system::error_code error,
                                                            tcp::endpoint) {
    if (streams->abandoned) return;
    if (error) return opened(false);
    set_options();
    handshake(false, opened);
  };
  auto resolver = std::make_shared<tcp::resolver>(streams_->plain.get_executor());
  resolver->async_resolve(address.host, std::to_string(address.port),
                          tcp::resolver::numeric_service,
                          [resolver, streams = streams_, connected](
                              boost::system::error_code, tcp::resolver::results_type found) {
                            if (!streams->abandoned)
                              asio::async_connect(streams->plain, found, connected);
                          });
}

bool Socket::encrypted() const { return streams_->tls.has_value(); }

void Socket::set_options() {
  boost::system::error_code ignored;
  streams_->plain.set_option(tcp::no_delay(true), ignored);
  fcntl(streams_->plain.native_handle(), F_SETFD, FD_CLOEXEC);
}

void Socket::handshake(bool as_server, Opened opened) {
  streams_->tls.emplace(streams_->plain, tls_);
  streams_->tls->async_handshake(
      as_server ? asio::ssl::stream_base::server : asio::ssl::stream_base::client,
      [streams = streams_, opened](boost::system::error_code error) {
        if (!streams->abandoned) opened(!error);
      });
}

void Socket::read(size_t most, std::function<void(ByteView)> received) {
  if (streams_->inbox.size() != most) streams_->inbox = Buffer::allocate(most);
  streams_->on_top([&](auto& stream) {
    stream.async_read_some(asio::buffer(streams_->inbox.data(), most),
                           [streams = streams_, received](boost::system::error_code, size_t size) {
                             if (!streams->abandoned) received(streams->inbox.view().first(size));
                           });
  });
}

void Socket::write(ByteView bytes, std::shared_ptr<const void> owner, Moved moved) {
  // TLS writes one record at a time. Until the last, the kernel may gather them into large packets.
  const int cork = streams_->tls && bytes.size() > SSL3_RT_MAX_PLAIN_LENGTH;
  if (std::exchange(streams_->corked, cork) != cork) {
    setsockopt(streams_->plain.native_handle(), IPPROTO_TCP, TCP_CORK, &cork, sizeof cork);
  }
  streams_->on_top([&](auto& stream) {
    stream.async_write_some(
        asio::buffer(bytes.data(), bytes.size()),
        [streams = streams_, owner, moved](boost::system::error_code error, size_t size) {
          if (!streams->abandoned) moved(error ? 0 : size);
        });
  });
}

void Socket::finish() {
  boost::system::error_code ignored;
  streams_->plain.shutdown(tcp::socket::shutdown_send, ignored);
}

}  // namespace quorra::inline platform::http
