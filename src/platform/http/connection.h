#pragma once

#include <optional>

#include "platform/http/request_parser.h"
#include "platform/http/socket.h"

namespace quorra::inline platform::http {

// One client of a Server: reads a request, waits for respond(), writes the response, and repeats.
class Connection {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Throws Error to refuse a request by its head.
    virtual void admit(Request& request) = 0;
    virtual void handle(uint64_t connection, Request request) = 0;
    // Destroys the connection.
    virtual void drop(uint64_t connection) = 0;
    virtual std::unique_ptr<Socket> new_socket() = 0;
    // Lines for every response, each ending in CRLF.
    virtual const std::string& common_headers() const = 0;
  };

  // When there are too many connections, they are closed in this order. A stranger has not yet had
  // a request admitted.
  enum class Phase { kStranger, kReading, kWriting, kWaiting };

  Connection(Owner& owner, uint64_t id, std::unique_ptr<Socket> socket);

  // `or_plain`: whether the client may do without TLS.
  void start(bool or_plain);
  // Call once for each request that was handled.
  void respond(Response response);
  // Call now and then. May drop the connection.
  void enforce_deadline();

  Phase phase() const { return trusted_ ? phase_ : Phase::kStranger; }
  // Whether the last request that was admitted was a guest's.
  bool is_guests() const { return guests_; }
  Time since() const { return since_; }
  // Whether the client reads its response so slowly that the memory is better used for another.
  bool reads_slowly() const;
  bool holds_payload() const { return response_.payload != nullptr; }
  size_t text_bytes() const { return text_ ? text_->size() : 0; }

 private:
  void enter(Phase phase, Duration timeout);
  void await_request();
  void parse();
  void send_response();
  void write(Socket& socket, ByteView bytes, std::shared_ptr<const void> keep, Task then);
  void finish_response();
  void linger();

  void ask_upstream();
  void relay();
  void give_up_on_upstream();

  Owner& owner_;
  uint64_t id_;
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Socket> upstream_;
  bool upstream_is_opening_ = false;
  bool trusted_ = false;  // it has had a request admitted
  bool guests_ = false;
  Phase phase_ = Phase::kReading;
  Time since_;
  Time deadline_;

  std::string input_;
  std::optional<RequestParser> parser_;
  Response response_;
  std::shared_ptr<const std::string> text_;  // the response's head and text
  size_t written_ = 0;
  Time last_written_;
};

}  // namespace quorra::inline platform::http
