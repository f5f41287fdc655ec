#pragma once

#include <memory>
#include <string>

#include "platform/os/credentials.h"
#include "platform/os/socket.h"

struct ssl_st;

namespace quorra::inline platform {

// TLS over another stream, which must outlive it. It reads ahead, so wait for the socket only
// after a read has come up short.
class TlsStream final : public Stream {
 public:
  // TLS 1.3 between two that share `key`.
  TlsStream(Stream& wire, const Digest& key, bool is_client);
  ~TlsStream() override;

  // Advances the TLS handshake. False: call again when the socket is readable (or, if flush() is
  // false, writable).
  bool open();
  size_t read(std::span<const iovec> parts) override;
  size_t write(std::span<const iovec> parts) override;
  bool flush() override;

 private:
  struct Callbacks;
  size_t read_some(MutableBytes out);
  // Throws, unless OpenSSL's last call failed only for want of input.
  void expect_would_block();

  Stream& wire_;
  ssl_st* const session_;
  Digest key_{};
  std::string wire_problem_;
  Buffer encrypted_;  // records that are not yet sent: from sent_ to encrypted_size_
  size_t encrypted_size_ = 0;
  size_t sent_ = 0;
};

}  // namespace quorra::inline platform
