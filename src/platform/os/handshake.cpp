#include "platform/os/handshake.h"

#include <fmt/core.h>

#include <atomic>

#include "platform/os/os_network.h"
#include "platform/os/socket.h"

namespace quorra::inline platform {
namespace {

constexpr std::array<char, 6> kMagic{'Q', 'U', 'O', 'R', 'R', 'A'};

std::atomic<Time> another_release_called = Time::min();

ByteView raw(const auto& value) { return std::as_bytes(std::span(&value, 1)); }

[[noreturn]] void refuse(std::string_view why) {
  throw HandshakeError(fmt::format("{}: {}", kHandshakeRefused, why));
}

}  // namespace

Time last_call_from_another_release() { return another_release_called; }

LinkKey::LinkKey(const Credentials& credentials)
    : key(derive_key(credentials, "link")), study(checksum(bytes_of(credentials.study_id))) {}

Handshake::Handshake(const LinkKey& key, Side side, std::string_view listener)
    : key_(key.key), mine_{kMagic, key.version, key.study,  checksum(bytes_of(listener)),
                           side,   key.is_node, key.ciphers} {
  fill_random(mine_.nonce);
  if (side == Side::kDialer) say(raw(mine_));
}

MutableBytes Handshake::gap() {
  const size_t end = received_ < sizeof(Hello) ? sizeof(Hello) : sizeof(Greeting);
  return std::as_writable_bytes(std::span(&theirs_, 1)).first(end).subspan(received_);
}

void Handshake::filled(size_t count) {
  if (count == 0) return;
  received_ += count;
  if (received_ == sizeof(Hello)) on_hello();
  if (received_ == sizeof(Greeting)) on_proof();
}

bool Handshake::advance(Stream& stream) try {
  while (!gap().empty()) {
    stream.write_at_once(take_output());
    const size_t count = stream.read_into(gap());
    if (count == 0) return false;
    filled(count);
  }
  return true;
} catch (const HandshakeError& error) {
  stream.write_at_once(take_output());
  throw NetworkError(error.what());
}

bool Handshake::peer_is_node() const { return theirs_.hello.is_node == 1; }

void Handshake::on_hello() {
  const Hello& hello = theirs_.hello;
  if (hello.magic != kMagic) throw HandshakeError("the peer is not a Quorra process");
  if (mine_.side == Side::kListener) say(raw(mine_));
  if (hello.version != mine_.version && hello.study == mine_.study) {
    if (mine_.side == Side::kListener) another_release_called = Time::clock::now();
    refuse(fmt::format("the peer speaks protocol {}, not {}; {}", hello.version, mine_.version,
                       kUseOneRelease));
  }
  // TCP can connect a socket to itself, when it dials a free port of its own host.
  if (hello.side == mine_.side) throw HandshakeError("nothing is listening there");
  if (hello.study != mine_.study) refuse("the peer belongs to another study");
  // Or else whoever took over a dead node's port could relay to a live node, which would pass for
  // it.
  if (hello.listener != mine_.listener) refuse("the node that answers there has another address");
  if (mine_.side == Side::kListener) say(proof_by(Side::kListener));
}

void Handshake::on_proof() {
  const Side other = mine_.side == Side::kDialer ? Side::kListener : Side::kDialer;
  if (!same_secret(theirs_.proof, proof_by(other))) {
    refuse("the peer has a different secret; use the one in this study's directory");
  }
  ciphers_ = AgreedCiphers::between(mine_.ciphers, theirs_.hello.ciphers);
  // Not refuse(), which callers take to mean that no node of the study is there.
  if (!ciphers_) {
    throw HandshakeError(
        "the two machines' OpenSSL settings allow no TLS 1.3 suite in common; add "
        "TLS_AES_256_GCM_SHA384 to Ciphersuites in the openssl.cnf of both");
  }
  if (mine_.side == Side::kDialer) say(proof_by(Side::kDialer));
}

Digest Handshake::digest(std::string_view label) const {
  const bool dialing = mine_.side == Side::kDialer;
  std::string transcript(text_of(raw(dialing ? mine_ : theirs_.hello)));
  transcript += text_of(raw(dialing ? theirs_.hello : mine_));
  transcript += label;
  return keyed_digest(key_, bytes_of(transcript));
}

}  // namespace quorra::inline platform
