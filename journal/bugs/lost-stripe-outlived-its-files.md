# A lost stripe outlived the files that `fsck` listed

An independent tester (a model) deleted the files that `fsck` listed for a lost stripe. The stripe's other files then kept a single copy for ever, with `status` degraded and `fsck` content.
Nothing repacks a group with under 4% garbage.

The converter now moves each chunk of a lost stripe whose data fragments are intact into a new stripe. The old one is dropped with the last unreadable file.

Test: `StripeFaultTest.LostStripeIsDroppedWithItsUnreadableFiles`.
