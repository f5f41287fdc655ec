#include "platform/curl/client.h"

#include <curl/curl.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "platform/base/errors.h"

namespace quorra::inline platform::curl {
namespace {

constexpr long kMostIdle = 4;

static_assert(CURL_POLL_IN == CURL_CSELECT_IN && CURL_POLL_OUT == CURL_CSELECT_OUT);

}  // namespace

// One of libcurl's sockets, which libcurl closes.
struct Client::Watch {
  Watch(OsLoop& loop, int socket) : descriptor(loop.context(), socket) {}
  ~Watch() { descriptor.release(); }

  asio::posix::stream_descriptor descriptor;
  Lifetime lifetime;
};

Client::Call::Call(Client& client, Request request, Done done)
    : client_(client), transfer_(client.tls_), done_(std::move(done)) {
  transfer_.prepare(std::move(request));
  curl_easy_setopt(transfer_.handle_, CURLOPT_PRIVATE, this);
  curl_easy_setopt(transfer_.handle_, CURLOPT_CLOSESOCKETFUNCTION, on_close);
  curl_easy_setopt(transfer_.handle_, CURLOPT_CLOSESOCKETDATA, &client_);
  QUORRA_CHECK(curl_multi_add_handle(client_.multi_, transfer_.handle_) == CURLM_OK);
}

Client::Call::~Call() {
  client_.watches_.clear();
  curl_multi_remove_handle(client_.multi_, transfer_.handle_);
  client_.watch_sockets();
}

Client::Client(OsLoop& loop, Tls tls)
    : loop_(loop), tls_(std::move(tls)), multi_((Transfer::initialise(), curl_multi_init())) {
  QUORRA_CHECK(multi_ != nullptr);
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMostIdle);
  curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, on_socket);
  curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
  curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, on_timer);
  curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
}

Client::~Client() {
  watches_.clear();
  curl_multi_cleanup(multi_);
}

int Client::on_socket(void*, int socket, int wanted, void* self, void*) {
  Client& client = *static_cast<Client*>(self);
  if (wanted == CURL_POLL_REMOVE) {
    client.wanted_.erase(socket);
  } else {
    client.wanted_[socket] = wanted;
  }
  return 0;
}

// libcurl does not always say to stop watching a socket that it closes.
int Client::on_close(void* self, int socket) {
  static_cast<Client*>(self)->wanted_.erase(socket);
  return ::close(socket);
}

int Client::on_timer(void*, long milliseconds, void* self) {
  Client& client = *static_cast<Client*>(self);
  client.timer_.reset();
  if (milliseconds < 0) return 0;
  client.timer_.emplace(client.loop_, std::chrono::milliseconds(milliseconds),
                        [&client] { client.act(CURL_SOCKET_TIMEOUT, 0); });
  return 0;
}

void Client::watch_sockets() {
  using Descriptor = asio::posix::stream_descriptor;
  for (const auto& [socket, wanted] : wanted_) {
    Watch& watch = *watches_.emplace_back(std::make_unique<Watch>(loop_, socket));
    for (const int event : {CURL_POLL_IN, CURL_POLL_OUT}) {
      if (!(wanted & event)) continue;
      watch.descriptor.async_wait(
          event == CURL_POLL_IN ? Descriptor::wait_read : Descriptor::wait_write,
          watch.lifetime.guard(
              [this, ready = socket, event](boost::system::error_code) { act(ready, event); }));
    }
  }
}

void Client::act(int socket, int event) {
  int count = 0;
  watches_.clear();
  curl_multi_socket_action(multi_, socket, event, &count);
  watch_sockets();
  while (const CURLMsg* ended = curl_multi_info_read(multi_, &count)) {
    Call* call = nullptr;
    curl_easy_getinfo(ended->easy_handle, CURLINFO_PRIVATE, &call);
    // Not at once, because the callback may destroy us.
    loop_.after({}, call->lifetime_.guard([call, code = ended->data.result] {
      std::exchange(call->done_, nullptr)(call->transfer_.finish(code));
    }));
  }
}

}  // namespace quorra::inline platform::curl
