# A revoked mapping accepted stores without a registration

**Symptom.** After a revocation, another process on the mount read the file. The mapper stored to the refilled page, and another mount published the file without that store. An independent tester (a model) found it.

**Cause.** Only its own page fills stopped a revoked mapping, and it no longer counted as a reason to register.

**Fix.** Each fill registers the mount while any descriptor of the file can be mapped for writing, revoked or not. The rename's callback then writes the page back, which marks the file. Readers beside such a descriptor pay for that registration.

**Test.** `RefillOfARevokedMappingRegistersAgain`.
