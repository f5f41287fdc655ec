// Times one honest request behind clients that trickle theirs: to cpp-httplib, which gives each
// connection a thread from a pool, and to the server that Quorra uses (journal/serving-maps.md).
#include <fmt/core.h>
#include <httplib.h>

#include <csignal>

#include "platform/http/server.h"
#include "platform/os/address.h"

namespace quorra {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kPoolThreads = 64;
constexpr size_t kMapBytes = 160'000'000;

// Connections that each send one more byte of a header every second.
class Tricklers {
 public:
  Tricklers(const std::string& url, size_t count) {
    const Endpoint server = resolve(HostPort::parse(url.substr(url.rfind('/') + 1))).front();
    while (sockets_.size() < count) {
      sockets_.emplace_back(socket(AF_INET, SOCK_STREAM, 0));
      if (connect(sockets_.back().get(), &server.any, server.size()) != 0) std::abort();
      std::this_thread::sleep_for(2ms);  // cpp-httplib's backlog is 5
    }
    say("GET /small HTTP/1.1\r\nHost: ");
    thread_ = std::jthread([this](std::stop_token stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1s)) say("x");
    });
  }

 private:
  void say(std::string_view text) {
    for (const Descriptor& one : sockets_) send(one.get(), text.data(), text.size(), 0);
  }

  std::vector<Descriptor> sockets_;
  std::jthread thread_;
};

std::string time_request(const std::string& url, const char* target) {
  httplib::Client client(url);
  client.set_read_timeout(20s);
  const Clock::time_point began = Clock::now();
  const bool answered = client.Get(target, [](const char*, size_t) { return true; });
  return answered ? fmt::format("{:.1f} ms", 1e3 * seconds(Clock::now() - began)) : "no answer";
}

void measure(const char* name, const std::string& url) {
  fmt::print("{}: 160 MB: {}\n", name, time_request(url, "/map"));
  for (const size_t count : {size_t{0}, kPoolThreads - 1, kPoolThreads, size_t{800}}) {
    const Tricklers tricklers(url, count);
    fmt::print("{}: behind {} tricklers: {}\n", name, count, time_request(url, "/small"));
  }
}

void measure_threads(const Buffer& map) {
  httplib::Server server;
  server.set_tcp_nodelay(true);
  server.new_task_queue = [] { return new httplib::ThreadPool(kPoolThreads); };
  server.Get("/small", [](auto&, httplib::Response& out) { out.set_content("{}", "text/plain"); });
  server.Get("/map", [&](auto&, httplib::Response& out) {
    out.set_content_provider(map.size(), "text/plain",
                             [&](size_t at, size_t size, httplib::DataSink& sink) {
                               return sink.write(text_of(map.view()).data() + at, size);
                             });
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread serving([&] { server.listen_after_bind(); });
  measure("a pool of threads", fmt::format("http://127.0.0.1:{}", port));
  server.stop();
}

void measure_events(const Buffer& map) {
  http::Server server({.bind_address = "127.0.0.1:0"});
  server.start(
      {[](http::Request&) {},
       [&](http::Request request, http::Reply reply) {
         reply({.text = "{}",
                .payload = request.path == "/map" ? std::make_shared<Buffer>(map) : nullptr});
       }});
  measure("one thread of events", server.url());
}

}  // namespace
}  // namespace quorra

int main() {
  std::signal(SIGPIPE, SIG_IGN);
  const auto map = quorra::Buffer::copy_of(quorra::Bytes(quorra::kMapBytes));
  quorra::measure_threads(map);
  quorra::measure_events(map);
}
