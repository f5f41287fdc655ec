#include "platform/curl/client.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "platform/os/address.h"

static int closed_descriptors_used = 0;

// In place of the C library's.
extern "C" int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  static const auto real = reinterpret_cast<decltype(&epoll_ctl)>(::dlsym(RTLD_NEXT, "epoll_ctl"));
  const int result = real(epoll, operation, descriptor, event);
  if (result != 0 && errno == EBADF) ++closed_descriptors_used;
  return result;
}

namespace quorra::inline platform::curl {
namespace {

using asio::ip::tcp;

class CurlClient : public testing::Test {
 protected:
  // The status, and whether the request was sent.
  std::pair<int, bool> post(const std::string& url) {
    int status = -1;
    const Client::Call call(client_, {.url = url, .body = "change."},
                            [&](const Response& response) {
                              status = response.status;
                              loop_.stop();
                            });
    loop_.run();
    return {status, call.has_sent()};
  }

  OsLoop loop_;
  Client client_{loop_, {}};
};

// An etcd transaction that is sent twice can take effect, and then be reported as refused.
TEST_F(CurlClient, NeverRepeatsARequestThatMayHaveTakenEffect) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const std::string url = "http://127.0.0.1:" + std::to_string(acceptor.local_endpoint().port());
  const auto read_request = [](tcp::socket& socket) {
    std::string request;
    boost::system::error_code ended;
    return asio::read_until(socket, asio::dynamic_buffer(request), "change.", ended) > 0;
  };
  const auto answer = [](tcp::socket& socket) {
    asio::write(socket, asio::buffer(std::string("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")));
  };
  const std::jthread server([&] {
    tcp::socket socket = acceptor.accept();
    read_request(socket);
    answer(socket);
    read_request(socket);
    socket.close();
    do socket = acceptor.accept();
    while (!read_request(socket));
    answer(socket);
    acceptor.close();
  });
  EXPECT_EQ(post(url), std::pair(200, true));
  EXPECT_EQ(post(url), std::pair(0, true));
  EXPECT_EQ(post(url), std::pair(200, true));
}

TEST_F(CurlClient, KnowsThatNothingWasSentIfNobodyListens) {
  for (const char* host : {"127.0.0.1", "localhost"}) {
    HostPort address{host};
    const Descriptor reserved = bind_socket(address);
    EXPECT_EQ(post("http://" + address.text()), std::pair(0, false));
  }
}

// By then another thread may have been given its number.
TEST_F(CurlClient, LeavesASocketAloneThatWasClosedWhileItConnected) {
  asio::io_context context;
  tcp::acceptor full(context, {asio::ip::address_v4::loopback(), 0});
  full.listen(0);
  tcp::socket queued(context);
  queued.connect(full.local_endpoint());
  const std::string url = "http://127.0.0.1:" + std::to_string(full.local_endpoint().port());
  const auto limit = std::chrono::milliseconds(100);
  {
    const Client::Call cancelled(client_, {.url = url}, [](const Response&) {});
    loop_.after(limit, [&] { loop_.stop(); });
    loop_.run();
  }
  EXPECT_EQ(closed_descriptors_used, 0);
  const Client::Call late(client_, {.url = url, .connect_limit = limit},
                          [&](const Response&) { loop_.stop(); });
  loop_.run();
  EXPECT_EQ(closed_descriptors_used, 0);
}

}  // namespace
}  // namespace quorra::inline platform::curl
