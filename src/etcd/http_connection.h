#pragma once

#include <functional>
#include <memory>
#include <string>

#include "etcd/response_reader.h"
#include "os/tls.h"

namespace quorra {

// One connection to an HTTP server, for one request at a time. It has no time limits: destroy it
// to give up, which is allowed inside its callback too.
class HttpConnection {
 public:
  // Gets a response, or else nothing and the reason.
  using Done = std::function<void(std::optional<HttpResponse>, const std::string& problem)>;

  // `url` is "[http[s]://]host:port". `tls` must outlive it.
  HttpConnection(OsLoop& loop, std::string url, const TlsClientContext& tls);

  // Each of `headers` ends in CRLF. It may be called before the connection has opened.
  void post(const std::string& path, const std::string& headers, const std::string& body,
            Done done);
  // Whether any of the latest request may have reached the server.
  bool has_sent() const { return sent_ > 0; }
  // Whether it is idle and, as far as can be told, still open.
  bool reusable();
  const std::string& url() const { return url_; }

 private:
  using Step = void (HttpConnection::*)();
  // A task that takes `step`, and reports any failure to the request's callback.
  Task task(Step step);
  void finish(std::optional<HttpResponse> response, const std::string& problem);
  Stream& stream() { return tls_ ? static_cast<Stream&>(*tls_) : *socket_; }
  void open();
  void write_request();
  void read_response();

  OsLoop& loop_;
  const std::string url_;
  const std::string address_;
  const TlsClientContext& tls_context_;
  std::shared_ptr<void> dialing_;
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<TlsStream> tls_;
  bool idle_ = false;
  std::string request_;
  size_t sent_ = 0;
  ResponseReader reader_;
  Done done_;
  Lifetime lifetime_;
};

}  // namespace quorra
