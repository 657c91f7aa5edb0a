#include "runtime/tls/tls_session.h"

#include <algorithm>
#include <string>

#include <gmock/gmock.h>
#include <openssl/err.h>

#include "base/units.h"
#include "unit/runtime/test_keys.h"

namespace tetherfs::runtime {
namespace {

using Side = TlsSession::Side;
using State = TlsSession::State;
using testing::HasSubstr;

void transfer_bytes(std::string_view bytes, TlsSession& receiver) {
  std::ranges::copy(bytes, receiver.prepare_input(bytes.size()).begin());
  receiver.commit_input(bytes.size());
}

void transfer_output(TlsSession& sender, TlsSession& receiver) {
  transfer_bytes(sender.get_output(), receiver);
  sender.consume_output(sender.get_output().size());
}

void run_handshake(TlsSession& opener, TlsSession& acceptor) {
  opener.advance_handshake();
  transfer_output(opener, acceptor);
  acceptor.advance_handshake();
  transfer_output(acceptor, opener);
  opener.advance_handshake();
  transfer_output(opener, acceptor);
  acceptor.advance_handshake();
}

std::string decrypt_all(TlsSession& session) {
  std::string plaintext(kMebibyte, '\0');
  plaintext.resize(session.decrypt(plaintext));
  return plaintext;
}

class TlsSessionTest : public testing::Test {
 protected:
  TestKeys keys;
  std::shared_ptr<TlsContext> server_key = keys.create_context(kFirstServer);
  TlsSession acceptor{server_key, Side::kAcceptor};
};

TEST_F(TlsSessionTest, CiphertextHidesThePlaintextAndDetectsAChange) {
  TlsSession opener(keys.create_context(), Side::kOpener);
  run_handshake(opener, acceptor);
  opener.encrypt("confidential");
  std::string ciphertext(opener.get_output());
  EXPECT_THAT(ciphertext, testing::Not(HasSubstr("confidential")));
  ciphertext[8] ^= 1;
  transfer_bytes(ciphertext, acceptor);
  EXPECT_EQ(decrypt_all(acceptor), "");
  EXPECT_EQ(acceptor.get_state(), State::kFailed);
}

TEST_F(TlsSessionTest, PartialRecordIsNoFailureAfterAnUnrelatedOpenSslError) {
  TlsSession opener(keys.create_context(), Side::kOpener);
  run_handshake(opener, acceptor);
  opener.encrypt("message");
  ERR_raise(ERR_LIB_PEM, ERR_R_PASSED_INVALID_ARGUMENT);
  transfer_bytes(opener.get_output().substr(0, 8), acceptor);
  EXPECT_EQ(decrypt_all(acceptor), "");
  EXPECT_EQ(acceptor.get_state(), State::kEstablished);
  transfer_bytes(opener.get_output().substr(8), acceptor);
  EXPECT_EQ(decrypt_all(acceptor), "message");
}

TEST_F(TlsSessionTest, DataSurvivesChangesOfTheTrafficKey) {
  TlsSession opener(keys.create_context(), Side::kOpener, /*records_per_traffic_key=*/2);
  run_handshake(opener, acceptor);
  std::vector<std::size_t> sizes;
  for (char letter = 'a'; letter < 'h'; ++letter) {
    opener.encrypt({&letter, 1});
    sizes.push_back(opener.get_output().size());
    transfer_output(opener, acceptor);
    EXPECT_EQ(decrypt_all(acceptor), std::string(1, letter));
  }
  EXPECT_GT(sizes[2], sizes[1]);  // It includes a KeyUpdate message.
  EXPECT_EQ(sizes[3], sizes[1]);
}

TEST_F(TlsSessionTest, CloseNotifyBeforeFurtherInputFailsTheHandshake) {
  TlsSession opener(keys.create_context(), Side::kOpener);
  opener.advance_handshake();
  transfer_output(opener, acceptor);
  acceptor.advance_handshake();
  const std::string close_notify = {21, 3, 3, 0, 2, 1, 0};
  for (TlsSession* session : {&opener, &acceptor}) {
    ASSERT_EQ(session->get_state(), State::kHandshaking);
    transfer_bytes(close_notify + 'x', *session);
    session->advance_handshake();
    EXPECT_EQ(session->get_state(), State::kFailed);
  }
}

class TlsResumptionTest : public TlsSessionTest {
 protected:
  // Replaces `client` and `server`, and lets the server answer the first message.
  void start_handshake() {
    client.emplace(client_key, Side::kOpener).set_server_address("server:1");
    server.emplace(server_key, Side::kAcceptor);
    client->advance_handshake();
    transfer_output(*client, *server);
    server->advance_handshake();
  }

  void finish_handshake() {
    transfer_output(*server, *client);
    client->advance_handshake();
    transfer_output(*client, *server);
    server->advance_handshake();
    transfer_output(*server, *client);
    EXPECT_EQ(decrypt_all(*client), "");
  }

  void reconnect() {
    start_handshake();
    finish_handshake();
  }

  void revoke_client_key() {
    server_key->add_trust_policy(
        {.revoked_keys = {load_key_file(client_key->get_key_path()).certificate.get_id()}});
  }

  std::shared_ptr<TlsContext> client_key = keys.create_context({.squashes_root = true});
  std::optional<TlsSession> client;
  std::optional<TlsSession> server;
};

TEST_F(TlsResumptionTest, ResumedSessionKeepsBothIdentities) {
  for (int round = 0; round < 3; ++round) {
    reconnect();
    ASSERT_EQ(server->get_state(), State::kEstablished);
    EXPECT_EQ(server->is_resumed(), round > 0);
    EXPECT_TRUE(server->get_peer()->get_subject().principal.squashes_root);
    EXPECT_EQ(client->get_peer()->get_subject().principal, kFirstServer);
  }
}

TEST_F(TlsResumptionTest, RevokedKeyCannotResumeAndLearnsTheCause) {
  reconnect();
  revoke_client_key();
  reconnect();
  EXPECT_EQ(server->get_state(), State::kFailed);
  EXPECT_THAT(client->get_refusal(), HasSubstr("has been revoked"));
}

TEST_F(TlsResumptionTest, RevocationDuringAResumptionFailsIt) {
  reconnect();
  start_handshake();
  ASSERT_TRUE(server->is_resumed());
  revoke_client_key();
  finish_handshake();
  EXPECT_EQ(server->get_state(), State::kFailed);
  reconnect();
  EXPECT_THAT(client->get_refusal(), HasSubstr("has been revoked"));
}

TEST_F(TlsSessionTest, ClientKeyCannotSignKeys) {
  const Key client = load_key_file(keys.issue_key({}));
  Key signed_by_client = generate_key(client, {.role = Role::kAdmin});
  server_key->add_trust_policy({.authorities = {client.certificate.encode_pem()}});
  EXPECT_EQ(server_key->verify_certificate(signed_by_client.certificate),
            TlsContext::Verdict::kUnknownAuthority);
}

TEST_F(TlsSessionTest, IssuerNameAloneIsNotTrusted) {
  Key authority = generate_authority_key(kTestFileSystem);
  authority.certificate = keys.authority.get_signing_key().certificate;
  EXPECT_EQ(server_key->verify_certificate(generate_key(authority, {}).certificate),
            TlsContext::Verdict::kUnknownAuthority);
}

TEST_F(TlsSessionTest, RevokingAnAuthorityRevokesItsKeys) {
  server_key->add_trust_policy(
      {.revoked_keys = {keys.authority.get_signing_key().certificate.get_id()}});
  TlsSession opener(keys.create_context(), Side::kOpener);
  run_handshake(opener, acceptor);
  EXPECT_EQ(acceptor.get_state(), State::kFailed);
  EXPECT_THAT(acceptor.get_refusal(), HasSubstr("has been revoked"));
}

}  // namespace
}  // namespace tetherfs::runtime
