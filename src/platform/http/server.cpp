#include "platform/http/server.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <thread>

#include "platform/http/connection.h"
#include "platform/os/address.h"
#include "platform/os/certificates.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform::http {
namespace {

using asio::ip::tcp;

asio::ssl::context tls_context(const Certificate& certificate, bool serves) {
  asio::ssl::context context(serves ? asio::ssl::context::tls_server
                                    : asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  if (serves) {
    context.use_certificate_chain(asio::buffer(certificate.certificate));
    context.use_private_key(asio::buffer(certificate.private_key), asio::ssl::context::pem);
  } else {
    context.add_certificate_authority(asio::buffer(certificate.authority));
    context.set_verify_mode(asio::ssl::verify_peer);
  }
  return context;
}

tcp::acceptor listen_at(asio::io_context& context, Descriptor socket) {
  const bool v4 = Endpoint::local_end_of(socket.get()).any.sa_family == AF_INET;
  tcp::acceptor acceptor(context, v4 ? tcp::v4() : tcp::v6(), socket.release());
  acceptor.listen();
  return acceptor;
}

// Lets replies find the server's loop for as long as there is one.
struct Mailbox {
  void post(Task task) {
    const std::lock_guard lock(mutex);
    if (loop) loop->after({}, std::move(task));
  }
  void close() {
    const std::lock_guard lock(mutex);
    loop = nullptr;
  }

  Loop* loop;
  std::mutex mutex;
};

}  // namespace

class Server::Listener final : public Connection::Owner {
 public:
  explicit Listener(ServerConfig config)
      : config_(std::move(config)),
        address_(HostPort::parse(config_.bind_address)),
        port_(bind_port(address_, config_.host.empty() ? address_.host : config_.host)),
        acceptor_(listen_at(loop_.context(), std::move(port_.socket))),
        url_(config_.credentials.tls ? "https://" : "http://") {
    if (!config_.host.empty()) address_.host = config_.host;
    url_ += address_.text();
    for (const auto& [name, value] : config_.headers) headers_ += name + ": " + value + "\r\n";
    // Browsers reach a cluster through a tunnel, under the last two names.
    const Certificate certificate = issue_certificate(config_.credentials, kTlsPurpose,
                                                      {address_.host, "localhost", "127.0.0.1"});
    serving_tls_ = tls_context(certificate, true);
    asking_tls_ = tls_context(certificate, false);
  }

  ~Listener() override { stop(); }

  void stop() {
    mailbox_->close();
    loop_.stop();
    if (thread_.joinable()) thread_.join();
  }

  const std::string& url() const { return url_; }

  void start(Handlers handlers) {
    handlers_ = std::move(handlers);
    accept();
    thread_ = std::thread([this] { loop_.run(); });
  }

  void reclaim_payload() {
    mailbox_->post([this] {
      drop_first([](const Connection& one) { return one.holds_payload() && one.reads_slowly(); });
    });
  }

 private:
  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket tcp) {
      if (error == asio::error::operation_aborted) return;
      if (error || connections_.size() >= config_.most_connections) make_room();
      if (error) return loop_.after(10ms, [this] { accept(); });  // out of descriptors
      auto socket = std::make_unique<Socket>(std::move(tcp), *serving_tls_);
      const uint64_t id = next_id_++;
      if (!deadlines_) deadlines_.emplace(loop_, 250ms, [this] { enforce_deadlines(); });
      connections_.try_emplace(id, *this, id, std::move(socket))
          .first->second.start(!config_.credentials.tls);
      accept();
    });
  }

  // Everyone is a stranger at first, so strangers keep a quarter of the places. Guests keep another
  // quarter, and beyond it displace only each other.
  void make_room() {
    const auto is_stranger = [](const Connection& one) {
      return one.phase() == Connection::Phase::kStranger;
    };
    if (drop_if_crowding(is_stranger) || drop_if_crowding(&Connection::is_guests)) return;
    drop_first(std::not_fn(is_stranger));
  }

  bool drop_if_crowding(const std::function<bool(const Connection&)>& of_the_kind) {
    const size_t count = std::ranges::count_if(connections_ | std::views::values, of_the_kind);
    return 4 * count > connections_.size() && drop_first(of_the_kind);
  }

  // Drops the least deserving of the connections that are `eligible`. Returns false if none is.
  bool drop_first(const std::function<bool(const Connection&)>& eligible) {
    std::optional<std::tuple<Connection::Phase, Time, uint64_t>> first;
    for (const auto& [id, connection] : connections_) {
      const std::tuple standing(connection.phase(), connection.since(), id);
      if (eligible(connection) && (!first || standing < first)) first = standing;
    }
    if (first) drop(std::get<uint64_t>(*first));
    return first.has_value();
  }

  void respond(uint64_t id, Response response) {
    if (!connections_.contains(id)) return;
    while (unsent_text_bytes() + response.text.size() > config_.most_text_bytes &&
           (drop_first([](const Connection& one) { return one.is_guests() && one.text_bytes(); }) ||
            drop_first([](const Connection& one) { return one.text_bytes() > 0; }))) {
    }
    connections_.at(id).respond(std::move(response));
  }

  size_t unsent_text_bytes() const {
    size_t bytes = 0;
    for (const auto& [id, connection] : connections_) bytes += connection.text_bytes();
    return bytes;
  }

  void enforce_deadlines() {
    if (connections_.empty()) return deadlines_.reset();
    for (auto next = connections_.begin(); next != connections_.end();) {
      (next++)->second.enforce_deadline();
    }
  }

  void admit(Request& request) override {
    if (!request.dialled.empty() && request.dialled != url_) {
      throw Error(kMisdirected, "something at " + request.dialled +
                                    " passes connections on to a coordinator elsewhere");
    }
    handlers_.admit(request);
  }

  void handle(uint64_t id, Request request) override {
    // A request outlives a connection that is dropped, so the limit on those does not bound these.
    const bool counts = request.from_guest;
    if (counts && unanswered_guests_ >= config_.most_connections) {
      const Error busy(503, "too many requests are waiting for their answers. Ask again.");
      return mailbox_->post([this, id, busy] { respond(id, busy.response()); });
    }
    unanswered_guests_ += counts;
    const auto replied = std::make_shared<std::atomic_flag>();
    handlers_.handle(std::move(request),
                     [this, id, counts, replied, mailbox = mailbox_](Response response) {
                       if (replied->test_and_set()) return;
                       mailbox->post([this, id, counts, response = std::move(response)]() mutable {
                         unanswered_guests_ -= counts;
                         respond(id, std::move(response));
                       });
                     });
  }

  void drop(uint64_t id) override { connections_.erase(id); }

  std::unique_ptr<Socket> new_socket() override {
    return std::make_unique<Socket>(tcp::socket(loop_.context()), *asking_tls_);
  }

  const std::string& common_headers() const override { return headers_; }

  ServerConfig config_;
  std::optional<asio::ssl::context> serving_tls_;
  std::optional<asio::ssl::context> asking_tls_;
  OsLoop loop_;
  std::shared_ptr<Mailbox> mailbox_{new Mailbox{&loop_}};
  HostPort address_;
  BoundPort port_;
  tcp::acceptor acceptor_;
  std::string url_;
  std::string headers_;
  Handlers handlers_;
  std::map<uint64_t, Connection> connections_;
  uint64_t next_id_ = 0;
  size_t unanswered_guests_ = 0;
  std::optional<Ticker> deadlines_;  // while there are connections
  std::thread thread_;
};

Server::Server(ServerConfig config) : listener_(std::make_unique<Listener>(std::move(config))) {}
Server::~Server() = default;

const std::string& Server::url() const { return listener_->url(); }
void Server::start(Handlers handlers) { listener_->start(std::move(handlers)); }
void Server::stop() { listener_->stop(); }
void Server::reclaim_payload() { listener_->reclaim_payload(); }

}  // namespace quorra::inline platform::http
